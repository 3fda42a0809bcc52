# Three secured nodes. docs/containers.md has the steps, and says what has been tested.

# Gives each pod its name. Nodes must find each other before they can be ready, so it lists all pods.
apiVersion: v1
kind: Service
metadata:
  name: muster-nodes
spec:
  clusterIP: None
  publishNotReadyAddresses: true
  selector: {app: muster}
  ports:
    - {name: main, port: 7400}
---
# What workers connect to first.
apiVersion: v1
kind: Service
metadata:
  name: muster
spec:
  selector: {app: muster}
  ports:
    - {name: main, port: 7400}
    - {name: redis, port: 8400}
    - {name: https, port: 9400}
---
# Each group of three replicas can spare one, however many nodes there are.
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: muster
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {app: muster}
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: muster
spec:
  replicas: 3
  serviceName: muster-nodes
  podManagementPolicy: Parallel # No node is ready until the others run too.
  # With Parallel, an update may delete one pod while another is down. Its preStop hook then keeps its node running.
  updateStrategy: {type: RollingUpdate}
  selector:
    matchLabels: {app: muster}
  template:
    metadata:
      labels: {app: muster}
    spec:
      automountServiceAccountToken: false
      terminationGracePeriodSeconds: 1860 # The hook's 30 minutes, and one to hand over.
      securityContext:
        runAsNonRoot: true
        fsGroup: 10001
        fsGroupChangePolicy: OnRootMismatch
        seccompProfile: {type: RuntimeDefault}
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels: {app: muster}
      topologySpreadConstraints:
        - maxSkew: 1
          topologyKey: topology.kubernetes.io/zone
          whenUnsatisfiable: ScheduleAnyway
          labelSelector:
            matchLabels: {app: muster}
      containers:
        - name: muster
          image: muster:${project.version} # Put your registry before it.
          env:
            - name: POD
              valueFrom: {fieldRef: {fieldPath: metadata.name}}
            - name: NAMESPACE
              valueFrom: {fieldRef: {fieldPath: metadata.namespace}}
            # Kubernetes 1.35 and later copy this label from the pod's machine. Without it, the zone is empty.
            - name: ZONE
              valueFrom: {fieldRef: {fieldPath: "metadata.labels['topology.kubernetes.io/zone']"}}
            - name: NODES
              value: muster-nodes.$(NAMESPACE).svc.cluster.local
            - name: CPUS
              valueFrom: {resourceFieldRef: {resource: requests.cpu}}
            # Without a limit on CPU, the JVM would size its threads for the whole machine. It would also let
            # buffers outside the heap grow as large as the heap, past the limit on memory.
            - name: MUSTER_JAVA_OPTS
              value: -XX:ActiveProcessorCount=$(CPUS) -XX:MaxDirectMemorySize=896m
          args:
            - node
            - --data=/var/lib/muster/data
            - --node-credentials=/etc/muster/node
            - --listen=0.0.0.0:7400
            - --advertise=$(POD).$(NODES):7400
            - --zone=$(ZONE)
            - --cluster-id=muster
            - --founders=muster-0.$(NODES):7400,muster-1.$(NODES):7400,muster-2.$(NODES):7400
            - --join=$(NODES):7400
            - --repair-after=2m # A pod that is only being moved is back by then.
          ports:
            - {name: main, containerPort: 7400}
            - {name: redis, containerPort: 8400}
            - {name: https, containerPort: 9400}
          lifecycle:
            preStop:
              exec:
                command: # It asks over loopback, since a name that failed to resolve would end the wait.
                  - sh
                  - -c
                  - >-
                    /opt/muster/bin/muster safe-to-stop "$POD.$NODES:7400" --wait=30m
                    --cluster=127.0.0.1:7400 --credentials=/etc/muster/node
          # The HTTP port opens once the node has met the others and replayed its log.
          startupProbe:
            httpGet: {path: /health, port: https, scheme: HTTPS}
            periodSeconds: 2
            timeoutSeconds: 3
            failureThreshold: 900
            terminationGracePeriodSeconds: 30
          livenessProbe:
            httpGet: {path: /health, port: https, scheme: HTTPS}
            periodSeconds: 10
            timeoutSeconds: 5
            failureThreshold: 6
            terminationGracePeriodSeconds: 30
          readinessProbe:
            httpGet: {path: /ready, port: https, scheme: HTTPS}
            periodSeconds: 2
            timeoutSeconds: 3
          # The heap takes 60% of the memory. A limit on CPU would pause the node, and cause elections.
          resources:
            requests: {cpu: "2", memory: 4Gi}
            limits: {memory: 4Gi}
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: data, mountPath: /var/lib/muster}
            - {name: credentials, mountPath: /etc/muster/node, readOnly: true}
            - {name: tmp, mountPath: /tmp}
      volumes:
        - name: credentials
          secret: {secretName: muster-node, defaultMode: 0440}
        - name: tmp
          emptyDir: {}
  volumeClaimTemplates:
    - metadata:
        name: data
      spec:
        accessModes: [ReadWriteOnce]
        resources:
          requests: {storage: 20Gi}
