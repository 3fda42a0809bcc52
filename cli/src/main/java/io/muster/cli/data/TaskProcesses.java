package io.muster.cli.data;

import io.muster.cli.common.StandardText;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** The processes that {@code muster tasks} starts. A signal that ends the command ends them, and gives their task back. */
final class TaskProcesses implements AutoCloseable {
    private static final long GRACE_SECONDS = 5;

    private final Thread worker = Thread.currentThread();
    private final CompletableFuture<Void> closed = new CompletableFuture<>();
    private boolean inTask;
    private boolean stopping;

    TaskProcesses() {
        Runtime.getRuntime().addShutdownHook(new Thread(this::stop));
    }

    synchronized List<Process> start(List<ProcessBuilder> pipeline) throws IOException {
        requireNotStopping();
        pipeline.forEach(StandardText::restoreLocale);
        List<Process> started = ProcessBuilder.startPipeline(pipeline);
        inTask = true;
        return started;
    }

    /** Throws if the command is stopping: a program that is told to stop may exit with 0 though its work is half done. */
    synchronized void ended(List<Process> pipeline) {
        inTask = false;
        pipeline.forEach(Process::destroy);
        requireNotStopping();
    }

    private void requireNotStopping() {
        if (stopping) {
            Thread.interrupted(); // The worker still has to wait while its task is given back.
            throw new CancellationException("stopped by a signal");
        }
    }

    private void stop() {
        if (closed.isDone()) {
            return;
        }
        List<ProcessHandle> running;
        synchronized (this) {
            stopping = true;
            if (!inTask) {
                worker.interrupt();
            }
            running = ProcessHandle.current().descendants().toList();
        }
        running.forEach(ProcessHandle::destroy);
        await(CompletableFuture.allOf(
                running.stream().map(ProcessHandle::onExit).toArray(CompletableFuture[]::new)));
        ProcessHandle.current().descendants().forEach(ProcessHandle::destroyForcibly);
        running.forEach(ProcessHandle::destroyForcibly);
        await(closed);
    }

    private static void await(CompletableFuture<Void> event) {
        event.completeOnTimeout(null, GRACE_SECONDS, TimeUnit.SECONDS).join();
    }

    @Override
    public void close() {
        closed.complete(null);
    }
}
