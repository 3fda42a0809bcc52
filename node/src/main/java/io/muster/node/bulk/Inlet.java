package io.muster.node.bulk;

import static java.util.Objects.requireNonNull;

import io.muster.objects.values.Footprint;
import io.muster.protocol.ByteReader;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.Queue;
import java.util.SequencedMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The way in for one connection's bulk. Nothing is read before it has a place in the window: a frame waits in its client
 * if that has asked, and otherwise in its socket. Owned by the relay's thread.
 */
public final class Inlet {
    /** Well within the silence after which a client leaves for another node. */
    public static final long REASSURE_EVERY_MILLIS = 200;

    /** A live client that waits pings more often. Without this, each frozen one in a line would cost a wait of its own. */
    private static final long SILENT_MILLIS = 2500;

    private static final int MOST_ATTEMPTS = 256;
    private static final byte[] NO_BYTES = {};

    final BulkSender sender;

    private final Inlets inlets;

    /** Needed for a promised frame, and kept only while its sender keeps pace. */
    private final LinkTurn linkTurn;

    /** Only the first has its turn, as the connection carries one part at a time anyway. */
    private final SequencedMap<Object, HeldParts> attempts = new LinkedHashMap<>();

    private final Queue<WholeFrame> unplaced = new ArrayDeque<>(1);

    /** The length of the frame that the client waits to send, or 0. */
    private int askedBytes;

    private long askedOrder;

    /** The place of that frame until it begins, unless it is taken for a part. */
    private @Nullable WindowPlace promised;

    /** The place of the frame that has begun. */
    private @Nullable WindowPlace filling;

    private byte[] array = NO_BYTES;
    private int frameBytes;
    private @Nullable WholeFrame inHand;
    private long silentMillis;
    private long unassuredMillis;
    private boolean paused;
    private boolean closed;

    public Inlet(Inlets inlets, BulkSender sender) {
        this.inlets = inlets;
        this.sender = sender;
        linkTurn = new LinkTurn(inlets.window.link, inlets.thread, this::advance);
    }

    public BulkLimits limits() {
        return sender.limits();
    }

    public boolean isInLine() {
        HeldParts first = attempt();
        return paused || askedBytes > 0 || (first != null && first.isWaiting());
    }

    /** The client has sent a frame of any kind. */
    public void onHeard() {
        silentMillis = 0;
    }

    /** The frame takes that order in the window's line, or else the last. */
    public void onRoomWanted(int length, long order) {
        dropPromise();
        askedOrder = order;
        askedBytes = Math.max(1, length);
        advanceAndCount();
    }

    /**
     * The array for a frame that has begun, or null if the connection has been paused. After any pause, ask again: the
     * array may be another, with the same start.
     */
    public byte @Nullable [] arrayFor(int length) {
        if (filling == null) {
            frameBytes = length;
            filling = takePromise(length);
        }
        if (filling == null) {
            WindowPlace shared = placeOfPart(length);
            filling = shared != null ? shared : placeToCome(length);
        }
        if (!filling.tryOpen()) {
            advanceAndCount();
            return null;
        }
        if (array.length < length) {
            byte[] start = array;
            array = inlets.arrays.take(length);
            System.arraycopy(start, 0, array, 0, start.length);
        }
        inlets.busy.add(this);
        return array;
    }

    /** That array now has the whole frame. */
    public void onFilled() {
        WindowPlace place = requireNonNull(filling);
        linkTurn.count(frameBytes, true);
        var frame = new WholeFrame(array, frameBytes, FrameArrays.areReusedFor(frameBytes) ? inlets.arrays : null);
        HeldParts first = attempt();
        if (first != null && first.place == place) {
            first.isNextLetIn = true;
        } else if (place.isPrompt()) {
            frame.place = place;
        } else { // Or slow senders whose links recover could all get past the calls that are under way.
            frame.slowPlace = place;
            frame.place = placeOnHeap(frameBytes);
        }
        filling = null;
        array = NO_BYTES;
        unplaced.add(frame);
        advance();
    }

    /** For a frame that is on the heap already, such as a Redis command. The array is kept. */
    public void onWhole(byte[] bytes, int length) {
        WholeFrame frame = new WholeFrame(bytes, length, null);
        WindowPlace place = takePromise(length);
        frame.place = place != null ? place : placeOnHeap(length);
        unplaced.add(frame);
        advanceAndCount();
    }

    /**
     * If the array is that of the frame which is being handed on, keeps it and its place until the result is run, on any
     * thread.
     */
    public @Nullable Runnable keep(byte[] bytes) {
        WholeFrame frame = takeFrameOf(bytes);
        return frame != null ? frame::free : null;
    }

    /** Lines an attempt up, in place of any other of that worker's. {@code mayGoOn} gets false if it has lost its turn. */
    public void hold(Object worker, long id, long[] sizes, Consumer<Boolean> mayGoOn) {
        drop(worker);
        if (closed || attempts.size() >= MOST_ATTEMPTS) {
            mayGoOn.accept(false);
            return;
        }
        HeldParts attempt =
                new HeldParts(id, sizes, placeToCome(Arrays.stream(sizes).sum()));
        attempts.put(worker, attempt);
        attempt.await(mayGoOn);
        advanceAndCount();
    }

    public @Nullable HeldParts attemptOf(Object worker) {
        HeldParts attempt = attempts.get(worker);
        return attempt == null || attempt.isWaiting() ? null : attempt;
    }

    /** A small part comes unasked, so its sender may have to wait again before the next. */
    public void addPart(HeldParts attempt, ByteReader part, Consumer<Boolean> mayGoOn) {
        attempt.add(part, takeFrameOf(part.array()));
        attempt.await(mayGoOn);
        inviteIfRoom();
    }

    /** Takes the worker's attempt out, if it has one. That keeps its place until it is freed. */
    public @Nullable HeldParts remove(Object worker) {
        HeldParts attempt = attempts.remove(worker);
        if (attempt != null && attempt.place == filling) {
            filling = placeOnHeap(frameBytes);
        }
        inlets.thread.execute(this::advance);
        return attempt;
    }

    public void drop(Object worker) {
        if (attempts.containsKey(worker)) {
            requireNonNull(remove(worker)).free();
        }
    }

    public void close() {
        closed = true;
        linkTurn.release();
        dropPromise();
        if (filling != null) {
            filling.release();
        }
        attempts.values().forEach(HeldParts::free);
        attempts.clear();
        unplaced.forEach(WholeFrame::free);
        unplaced.clear();
        filling = null;
        array = NO_BYTES;
        askedBytes = 0;
        paused = false;
    }

    boolean isIdle() {
        return !isInLine() && filling == null && attempts.isEmpty() && (promised == null || !promised.isOpen());
    }

    void handOn(WholeFrame frame) {
        inHand = frame;
        sender.onBulk(frame.bytes, frame.length, frame.ownsArray());
        if (takeFrameOf(frame.bytes) != null) {
            frame.free();
        }
    }

    /** So much time has passed. */
    void review(long millis) {
        silentMillis = paused || filling != null ? 0 : silentMillis + millis;
        if (silentMillis > SILENT_MILLIS && askedBytes > 0) {
            dropPromise();
            askedBytes = 0;
            sender.sendRoom(); // If it wakes, its frame will wait in its socket.
        }
        if (promised != null && askedBytes == 0) {
            promised.checkPace(millis, 0);
        }
        int arrived = filling == null ? 0 : Math.max(1, sender.unfinishedFrameBytes());
        if (arrived > 0) {
            linkTurn.count(arrived, false);
        }
        HeldParts attempt = attempt();
        if (attempt != null) {
            reviewAttempt(attempt, millis, attempt.place == filling ? arrived : 0);
        }
        if (filling != null && (attempt == null || attempt.place != filling)) {
            filling.checkPace(millis, arrived);
            if (filling.hasStalled(millis, arrived, false)) {
                sender.hangUp();
            }
        }
        if (filling != null && !filling.tryOpen() && array.length > arrived) {
            array = Arrays.copyOf(array, arrived);
        }
        advance();
        unassuredMillis = paused ? unassuredMillis + millis : 0;
        if (unassuredMillis + millis > REASSURE_EVERY_MILLIS) {
            unassuredMillis = 0;
            sender.reassure();
        }
    }

    private void reviewAttempt(HeldParts attempt, long millis, int ofUnfinishedPart) {
        long arrived = attempt.arrivedBytes() + ofUnfinishedPart;
        attempt.place.checkPace(millis, arrived);
        // Its next part may be behind another frame that is in line, though not one that waits for this very place.
        long blamed = isInLine() && !attempt.place.isPrompt() ? 0 : millis;
        if (attempt.place.hasStalled(blamed, arrived, attempts.size() > 1)
                || (attempt.isWaiting() && silentMillis > SILENT_MILLIS)) {
            if (attempt.place == filling) {
                sender.hangUp();
            } else {
                drop(attempts.firstEntry().getKey());
            }
        }
    }

    private void advanceAndCount() {
        advance();
        if (isInLine()) {
            inlets.countHeldBack.run();
        }
    }

    /** Lets all go on that has room, and puts the rest in line. */
    private void advance() {
        if (closed) {
            return;
        }
        WindowPlace invited = promised != null ? promised : filling;
        if (invited == null || !invited.isPrompt()) {
            linkTurn.release();
        }
        inviteIfRoom();
        while (!unplaced.isEmpty() && unplaced.element().tryPlace()) {
            inlets.onReady(this, unplaced.remove());
        }
        if (paused != (!unplaced.isEmpty() || (filling != null && !filling.isOpen()))) {
            paused = !paused;
            if (paused) {
                sender.pause();
            } else {
                sender.resume();
            }
        }
    }

    private void inviteIfRoom() {
        inlets.busy.add(this);
        HeldParts first = attempt();
        if (first != null && first.isWaiting() && first.place.tryOpen()) {
            first.tell(true);
        }
        if (askedBytes > 0 && placeAskedFor().tryOpen() && (promised == null || linkTurn.tryTake())) {
            askedBytes = 0;
            sender.sendRoom();
        }
    }

    private WindowPlace placeAskedFor() {
        WindowPlace shared = placeOfPart(askedBytes);
        if (promised == null && shared != null) {
            return shared;
        }
        if (promised == null) {
            promised = placeToCome(askedBytes);
            promised.order = askedOrder;
        }
        return promised;
    }

    private @Nullable WindowPlace placeOfPart(int length) {
        HeldParts first = attempt();
        return first != null && !first.isWaiting() && first.expects(length) ? first.place : null;
    }

    private WindowPlace placeToCome(long length) {
        int bytes = Math.clamp(length, 0, Integer.MAX_VALUE);
        return new WindowPlace(
                inlets.window, Footprint.ofArray(length), inlets.thread, () -> sender.tryAdmit(bytes), this::advance);
    }

    private WindowPlace placeOnHeap(int length) {
        return new WindowPlace(inlets.window, Footprint.ofArray(length), inlets.thread, () -> true, this::advance);
    }

    private @Nullable HeldParts attempt() {
        return attempts.isEmpty() ? null : attempts.firstEntry().getValue();
    }

    private @Nullable WholeFrame takeFrameOf(byte[] bytes) {
        WholeFrame frame = inHand != null && inHand.bytes == bytes ? inHand : null;
        inHand = frame == null ? inHand : null;
        return frame;
    }

    private @Nullable WindowPlace takePromise(int length) {
        WindowPlace place = promised;
        if (askedBytes > 0 || place == null || !place.isOpen() || place.bytes < length) {
            return null;
        }
        promised = null;
        return place;
    }

    private void dropPromise() {
        if (promised != null) {
            promised.release();
            promised = null;
        }
    }
}
