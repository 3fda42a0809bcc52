package io.muster.simulation.scenario;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.ClassTemplate;
import org.junit.jupiter.api.extension.BeforeEachCallback;
import org.junit.jupiter.api.extension.ClassTemplateInvocationContext;
import org.junit.jupiter.api.extension.ClassTemplateInvocationContextProvider;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.extension.Extension;
import org.junit.jupiter.api.extension.ExtensionContext;

/**
 * Runs each of a class's stories twice: as it is written, and with 100 Mbit/s for every machine and for every client's calls. A
 * story that sets a rate itself keeps that. Use -Dstory.megabits=N for another rate.
 */
@Target(ElementType.TYPE)
@Retention(RetentionPolicy.RUNTIME)
@ClassTemplate
@ExtendWith(AlsoOnLimitedLinks.Runs.class)
@interface AlsoOnLimitedLinks {
    final class Runs implements ClassTemplateInvocationContextProvider {
        @Override
        public boolean supportsClassTemplate(ExtensionContext context) {
            return true;
        }

        @Override
        public Stream<ClassTemplateInvocationContext> provideClassTemplateInvocationContexts(ExtensionContext context) {
            return Stream.of(new ClassTemplateInvocationContext() {}, new LimitedRun());
        }
    }

    final class LimitedRun implements ClassTemplateInvocationContext, BeforeEachCallback {
        private static final long BYTES_PER_SECOND = Long.getLong("story.megabits", 100) * 1_000_000 / Byte.SIZE;

        @Override
        public String getDisplayName(int invocationIndex) {
            return "on limited links";
        }

        @Override
        public List<Extension> getAdditionalExtensions() {
            return List.of(this);
        }

        @Override
        public void beforeEach(ExtensionContext context) {
            ((Story) context.getRequiredTestInstance()).network.limitEveryLink(BYTES_PER_SECOND);
        }
    }
}
