package io.muster.state.compat;

import io.muster.objects.compat.LogRules;
import io.muster.objects.core.Context;
import io.muster.state.core.Replies;
import io.muster.state.namespace.NamespaceState;
import io.muster.state.namespace.StoredObject;
import java.util.function.Consumer;

/** The group's way to change an object outside any call. */
public interface ObjectChanges {
    /** Those of the entry that is being applied. */
    LogRules rules();

    void change(NamespaceState space, long key, StoredObject object, Replies replies, Consumer<Context> change);
}
