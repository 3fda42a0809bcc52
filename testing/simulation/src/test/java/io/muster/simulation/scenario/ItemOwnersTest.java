package io.muster.simulation.scenario;

import static io.muster.simulation.kernel.Nanos.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.muster.client.DidNotHappenException;
import io.muster.client.Muster;
import io.muster.client.OutcomeUnknownException;
import io.muster.client.SharedQueue;
import io.muster.simulation.cluster.SimulatedClient;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/** Every way to get an item meets every mishap after each frame that it sends. The item must end with one owner. */
class ItemOwnersTest extends Story {
    private final SimulatedClient other = clientOf(c);
    private int trials;

    enum Use {
        TAKE,
        POLL,
        CONFIRM,
        RELEASE,
        CONFIRM_OF_A_LONG_LEASE,
        RELEASE_OF_A_LONG_LEASE
    }

    enum Naming {
        UNNAMED,
        NUMBERED,
        KEYED
    }

    enum Mishap {
        DEADLINE,
        CANCEL,
        CLOSE,
        CLOSE_FOR_GOOD
    }

    /** A named client holds no lease. */
    static Stream<Arguments> takers() {
        return Stream.of(Use.values())
                .flatMap(use -> Stream.of(Naming.values())
                        .filter(naming -> naming == Naming.UNNAMED || use == Use.TAKE || use == Use.POLL)
                        .map(naming -> Arguments.of(use, naming)));
    }

    @ParameterizedTest
    @MethodSource("takers")
    void anItemEndsInItsQueueOrWithItsCallerOrWithTheCloser(Use use, Naming naming) {
        for (Mishap mishap : Mishap.values()) {
            int frames = 1;
            while (new Trial(use, naming, mishap, frames, true).play()) {
                new Trial(use, naming, mishap, frames++, false).play();
            }
            assertThat(frames).isGreaterThan(2);
        }
    }

    private final class Trial {
        private final String name = TAG + "jobs-" + ++trials;
        private final Use use;
        private final Naming naming;
        private final Mishap mishap;
        private final String story;
        private final SimulatedClient taker;
        private int framesLeft;
        private CompletableFuture<?> underWay = new CompletableFuture<>();
        private boolean isEnding;

        Trial(Use use, Naming naming, Mishap mishap, int frames, boolean frameArrives) {
            this.use = use;
            this.naming = naming;
            this.mishap = mishap;
            story = mishap + " after frame " + frames + (frameArrives ? ", which arrives" : "");
            Muster.Builder builder =
                    cluster.builder().addresses(b.address()).pinned().deadline(Duration.ofSeconds(6));
            taker = cluster.connect("taker", naming == Naming.UNNAMED ? builder : builder.clientName(name), null);
            valueOf(taker.muster().counter(TAG + "warm").getAsync());
            framesLeft = frames;
            taker.afterSending(_ -> {
                if (--framesLeft == 0) {
                    taker.openSockets().forEach(socket -> socket.stallReplies(SECOND));
                    world.after(frameArrives ? SECOND / 10 : 0, this::strike);
                }
            });
        }

        /** False if the request ended before the mishap. */
        boolean play() {
            SharedQueue jobs = other.muster().queue(name);
            valueOf(jobs.putAsync("job"));
            begin();
            world.runFor(SECOND / 2);
            boolean wasStruck = framesLeft <= 0;
            framesLeft = 0;
            world.runFor(5 * SECOND);
            taker.muster().close();
            world.runFor(20 * SECOND);

            judge(
                    valueOf(jobs.sizeAsync()),
                    resultOf(other.follow(jobs.pollAsync())).value() != null);
            return wasStruck;
        }

        private void begin() {
            Muster hasty = taker.muster().withDeadline(Duration.ofSeconds(1));
            Muster view = naming == Naming.KEYED ? hasty.step("job") : hasty;
            if (use == Use.TAKE || use == Use.POLL) {
                underWay = use == Use.TAKE
                        ? view.queue(name).takeAsync()
                        : view.queue(name).pollAsync();
                return;
            }

            Object[] term = use == Use.CONFIRM || use == Use.RELEASE ? new Object[0] : new Object[] {3_600_000};
            underWay = view.awaitAsync("queue", name, "receive", term);
            var _ = underWay.thenAccept(grant -> {
                isEnding = true;
                underWay = hasty.callAsync(
                        "queue", name, releases() ? "release" : "confirm", ((List<?>) grant).getFirst());
            });
        }

        private boolean releases() {
            return use == Use.RELEASE || use == Use.RELEASE_OF_A_LONG_LEASE;
        }

        private void strike() {
            b.hideFromClients((mishap == Mishap.CLOSE_FOR_GOOD ? 8 : 2) * SECOND);
            taker.openSockets().forEach(socket -> socket.sever());
            if (mishap == Mishap.CANCEL) {
                underWay.cancel(false);
            } else if (mishap != Mishap.DEADLINE) {
                taker.muster().close();
            }
        }

        private void judge(long inQueue, boolean isFree) {
            Throwable failure = underWay.handle((_, thrown) -> thrown).join();
            long delivered = failure == null && !releases() ? 1 : 0;
            long inError = itemsIn(failure);
            long withCloser =
                    taker.thrownByClose().stream().mapToLong(Trial::itemsIn).sum();
            boolean isConfirmInDoubt =
                    isEnding && !releases() && failure != null && !(failure instanceof DidNotHappenException);
            long inDoubt = inError + withCloser + (isConfirmInDoubt ? 1 : 0);

            assertThat(delivered + inDoubt).as(story).isLessThanOrEqualTo(1);
            assertThat(delivered + Math.max(inQueue, inDoubt)).as(story).isEqualTo(1);
            if (naming == Naming.UNNAMED) {
                assertThat(inError).as(story).isZero();
                assertThat(mishap == Mishap.CLOSE_FOR_GOOD || withCloser == 0)
                        .as(story)
                        .isTrue();
            }
            if (inQueue > 0 && taker.thrownByClose().isEmpty()) {
                assertThat(isFree).as(story).isTrue();
            }
        }

        private static long itemsIn(Throwable failure) {
            return failure instanceof OutcomeUnknownException unknown
                    ? unknown.items().size()
                    : 0;
        }
    }
}
