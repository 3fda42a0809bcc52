package io.muster.types;

import java.lang.classfile.ClassModel;
import java.lang.classfile.constantpool.MemberRefEntry;
import java.lang.classfile.constantpool.PoolEntry;
import java.lang.reflect.AccessFlag;
import java.util.Set;
import java.util.regex.Pattern;

/** Refuses code that plainly depends on more than its object and arguments. It catches mistakes: it is no sandbox. */
final class Screening {
    /** Matched against {@code package/Class.member(descriptor)}, as is the next. */
    private static final Pattern ALLOWED = Pattern.compile("""
            \\[.*
            | java/(lang|lang/runtime|math|util|util/function|util/regex|util/stream)/[^/.]+\\..*
            | java/lang/invoke/(LambdaMetafactory|StringConcatFactory|ConstantBootstraps)\\..*
            | java/nio/(ByteBuffer|ByteOrder|charset/StandardCharsets)\\..*
            | io/muster/(client/types/Guard|protocol/Sparse(Longs|Doubles))\\..*
            """, Pattern.COMMENTS);

    private static final Pattern REFUSED = Pattern.compile("""
            java/lang/System\\.(?!arraycopy).*
            | java/lang/(Thread.*|Runtime|Process.*|ClassLoader|Module.*|StackWalker|ScopedValue|IO)\\..*
            | java/lang/Class\\.(?!desiredAssertionStatus|getName|getSimpleName).*
            | java/lang/(Strict)?Math\\.random.*
            | java/util/(Date|.*Calendar|TimeZone|Timer|ServiceLoader|WeakHashMap|IdentityHashMap)\\..*
            | java/util/((Splittable)?Random\\.<init>\\(\\)V | UUID\\.randomUUID.* | Collections\\.shuffle\\(Ljava/util/List;\\)V)
            | java/[^.]*\\.(parallel[A-Za-z]*|wait|notify|notifyAll|allocateDirect)\\(.*
            """, Pattern.COMMENTS);

    private Screening() {}

    /** Throws {@link IllegalArgumentException}. The jar's classes are named as in {@code a/b/C}. */
    static void check(ClassModel model, Set<String> jarClasses) {
        String name = model.thisClass().asInternalName().replace('/', '.');
        model.fields().forEach(field -> {
            if (field.flags().has(AccessFlag.STATIC) && !field.flags().has(AccessFlag.FINAL)) {
                throw new IllegalArgumentException(name + "." + field.fieldName()
                        + " is static but not final: state belongs in an object's own fields");
            }
        });
        for (PoolEntry entry : model.constantPool()) {
            if (entry instanceof MemberRefEntry member
                    && !jarClasses.contains(member.owner().asInternalName())) {
                String used = member.owner().asInternalName() + "." + member.name();
                if (!ALLOWED.matcher(used + member.type()).matches()
                        || REFUSED.matcher(used + member.type()).matches()) {
                    throw new IllegalArgumentException(name + " uses " + used.replace('/', '.')
                            + ", which is neither in the jar nor known to be deterministic");
                }
            }
        }
    }
}
