package io.muster.types;

import java.lang.classfile.CodeBuilder;
import java.lang.classfile.CodeElement;
import java.lang.classfile.CodeTransform;
import java.lang.classfile.Instruction;
import java.lang.classfile.Label;
import java.lang.classfile.MethodModel;
import java.lang.classfile.Opcode;
import java.lang.classfile.TypeKind;
import java.lang.classfile.instruction.BranchInstruction;
import java.lang.classfile.instruction.InvokeDynamicInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.classfile.instruction.LabelTarget;
import java.lang.classfile.instruction.LoadInstruction;
import java.lang.classfile.instruction.NewPrimitiveArrayInstruction;
import java.lang.classfile.instruction.NewReferenceArrayInstruction;
import java.lang.classfile.instruction.ReturnInstruction;
import java.lang.constant.ClassDesc;
import java.lang.constant.ConstantDesc;
import java.lang.constant.ConstantDescs;
import java.lang.constant.DirectMethodHandleDesc;
import java.lang.constant.DynamicCallSiteDesc;
import java.lang.constant.MethodHandleDesc;
import java.lang.constant.MethodTypeDesc;
import java.util.HashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Rewrites one method to report its calls, loops and arrays to the {@link Meter}, and to use {@link StrictMath}, {@link
 * FixedCopies} and {@link Sameness}.
 */
final class Metering implements CodeTransform {
    private static final ClassDesc METER = ClassDesc.of(Meter.class.getName());
    private static final ClassDesc SAMENESS = ClassDesc.of(Sameness.class.getName());
    private static final MethodTypeDesc COMPARES =
            MethodTypeDesc.of(ConstantDescs.CD_boolean, ConstantDescs.CD_Object, ConstantDescs.CD_Object);
    private static final MethodTypeDesc REQUIRES_TIE =
            MethodTypeDesc.of(ConstantDescs.CD_int, ConstantDescs.CD_int, ConstantDescs.CD_boolean);
    private static final ClassDesc FIXED_COPIES = ClassDesc.of(FixedCopies.class.getName());
    private static final ClassDesc MATH = ClassDesc.of(Math.class.getName());
    private static final ClassDesc STRICT_MATH = ClassDesc.of(StrictMath.class.getName());
    private static final MethodTypeDesc TAKES_DEPTH = MethodTypeDesc.of(ConstantDescs.CD_void, ConstantDescs.CD_int);
    /** Math may round these differently from one processor to another. */
    private static final Set<String> INEXACT = Set.of(
            "sin", "cos", "tan", "asin", "acos", "atan", "atan2", "sinh", "cosh", "tanh", "exp", "expm1", "log",
            "log10", "log1p", "pow", "cbrt", "hypot");

    /** In these methods of these interfaces, {@code this == other} is only a short cut to a tie. */
    private static final Set<String> COMPARISONS =
            Set.of("java/lang/Comparable.compareTo", "java/util/Comparator.compare");

    private final Set<Label> passed = new HashSet<>();

    /** The last slot that has a parameter, if the method is one of {@link #COMPARISONS}. */
    private final int lastComparedSlot;

    /** How many of the last instructions have loaded such a parameter. */
    private int comparedLoads;

    private final MethodModel method;

    /** The place of the element that is being rewritten. */
    private int place = -1;

    private int meter;
    private int depth;
    private int wasInDoubt;

    Metering(MethodModel method) {
        this.method = method;
        boolean isComparison = method.methodTypeSymbol().returnType().equals(ConstantDescs.CD_int)
                && method.parent().orElseThrow().interfaces().stream()
                        .anyMatch(face -> COMPARISONS.contains(face.asInternalName() + "." + method.methodName()));
        lastComparedSlot = isComparison ? method.methodTypeSymbol().parameterCount() : -1;
    }

    @Override
    public void atStart(CodeBuilder code) {
        meter = code.allocateLocal(TypeKind.REFERENCE);
        depth = code.allocateLocal(TypeKind.INT);
        code.invokestatic(METER, "current", MethodTypeDesc.of(METER)).dup().astore(meter);
        code.invokevirtual(METER, "enter", MethodTypeDesc.of(ConstantDescs.CD_int))
                .istore(depth);
        if (lastComparedSlot >= 0) {
            wasInDoubt = code.allocateLocal(TypeKind.INT);
            code.iconst_0().istore(wasInDoubt);
        }
    }

    @Override
    public void accept(CodeBuilder code, CodeElement element) {
        place++;
        boolean isShortCut = comparedLoads >= 2;
        if (element instanceof Instruction) {
            comparedLoads =
                    element instanceof LoadInstruction load && load.slot() <= lastComparedSlot ? comparedLoads + 1 : 0;
        }
        switch (element) {
            case LabelTarget target -> passed.add(target.label());
            case BranchInstruction jump -> {
                if (passed.contains(jump.target())) {
                    report(code, "step");
                }
                boolean asksIfSame = jump.opcode() == Opcode.IF_ACMPEQ || jump.opcode() == Opcode.IF_ACMPNE;
                if (asksIfSame && isShortCut) {
                    boolean hasEffect = new ShortCuts(method.code().orElseThrow()).hasEffect(place);
                    code.dup2().invokestatic(SAMENESS, hasEffect ? "isInDoubtOfEffect" : "isInDoubt", COMPARES);
                    code.iload(wasInDoubt).ior().istore(wasInDoubt);
                } else if (asksIfSame) {
                    code.invokestatic(SAMENESS, "isSame", COMPARES)
                            .branch(jump.opcode() == Opcode.IF_ACMPEQ ? Opcode.IFNE : Opcode.IFEQ, jump.target());
                    return;
                }
            }
            case ReturnInstruction _ -> {
                if (lastComparedSlot >= 0) {
                    code.iload(wasInDoubt).invokestatic(SAMENESS, "requireTie", REQUIRES_TIE);
                }
                report(code, "leave");
            }
            case NewPrimitiveArrayInstruction _, NewReferenceArrayInstruction _ ->
                code.invokestatic(METER, "allocate", MethodTypeDesc.of(ConstantDescs.CD_int, ConstantDescs.CD_int));
            case InvokeInstruction call -> {
                ClassDesc standIn =
                        standInFor(call.owner().asSymbol(), call.name().stringValue());
                if (standIn != null) {
                    code.invokestatic(standIn, call.name().stringValue(), call.typeSymbol());
                    return;
                }
            }
            case InvokeDynamicInstruction site -> {
                ConstantDesc[] arguments =
                        site.bootstrapArgs().stream().map(Metering::withStandIn).toArray(ConstantDesc[]::new);
                code.invokedynamic(DynamicCallSiteDesc.of(
                        site.bootstrapMethod(), site.name().stringValue(), site.typeSymbol(), arguments));
                return;
            }
            default -> {}
        }
        code.with(element);
    }

    /** A method reference, such as {@code Math::exp}, is an argument of a call site. */
    private static ConstantDesc withStandIn(ConstantDesc argument) {
        if (!(argument instanceof DirectMethodHandleDesc method)) {
            return argument;
        }
        ClassDesc standIn = standInFor(method.owner(), method.methodName());
        return standIn == null
                ? argument
                : MethodHandleDesc.of(
                        DirectMethodHandleDesc.Kind.STATIC, standIn, method.methodName(), method.lookupDescriptor());
    }

    /** The class whose static method of that name is called instead, if there is one. */
    private static @Nullable ClassDesc standInFor(ClassDesc owner, String method) {
        if (owner.equals(ConstantDescs.CD_Set) || owner.equals(ConstantDescs.CD_Map)) {
            return method.equals("copyOf") ? FIXED_COPIES : null;
        }
        return owner.equals(MATH) && INEXACT.contains(method) ? STRICT_MATH : null;
    }

    private void report(CodeBuilder code, String event) {
        code.aload(meter).iload(depth).invokevirtual(METER, event, TAKES_DEPTH);
    }
}
