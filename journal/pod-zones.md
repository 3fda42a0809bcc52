# A pod's zone

The manifest spread pods over zones but never told the nodes, so above three pods a group could lie in one zone.

An init container could read the machine's label, but needs a token and a cluster-wide role. One StatefulSet for each zone triples the manifest and
names the zones. Kubernetes 1.35 copies the label onto the pod (KEP-4742), so three lines do, and older versions pass an empty zone, as before.
This was not run on Kubernetes itself.
