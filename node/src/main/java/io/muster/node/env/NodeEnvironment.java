package io.muster.node.env;

import io.muster.placement.map.Member;
import io.muster.state.api.GroupState;
import io.muster.storage.Store;
import io.muster.storage.compat.FolderTrial;
import java.util.concurrent.Executor;
import java.util.function.LongSupplier;
import java.util.random.RandomGenerator;

/**
 * Everything outside a node. The simulator hands in its own.
 *
 * @param self where the node listens now, and its zone and machine
 * @param nodeThread runs a task on the thread that owns the node, followed by a turn
 * @param followerThread runs tasks one at a time, on another thread
 * @param adderThreads run tasks side by side, in any order
 * @param random must be seeded afresh in each run: nonces and client ids come from it
 */
public record NodeEnvironment(
        Member self,
        Store store,
        FolderTrial trial,
        Network network,
        Executor nodeThread,
        Executor followerThread,
        Executor adderThreads,
        LongSupplier nanoClock,
        LongSupplier wallClockMillis,
        RandomGenerator random,
        GroupState.Factory states) {}
