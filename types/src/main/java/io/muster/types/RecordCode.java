package io.muster.types;

import java.lang.classfile.Attributes;
import java.lang.classfile.ClassModel;
import java.lang.classfile.CodeElement;
import java.lang.classfile.CodeModel;
import java.lang.classfile.Instruction;
import java.lang.classfile.Label;
import java.lang.classfile.MethodModel;
import java.lang.classfile.Opcode;
import java.lang.classfile.TypeKind;
import java.lang.classfile.attribute.RecordComponentInfo;
import java.lang.classfile.instruction.BranchInstruction;
import java.lang.classfile.instruction.ConstantInstruction;
import java.lang.classfile.instruction.FieldInstruction;
import java.lang.classfile.instruction.IncrementInstruction;
import java.lang.classfile.instruction.InvokeDynamicInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.classfile.instruction.LabelTarget;
import java.lang.classfile.instruction.LoadInstruction;
import java.lang.classfile.instruction.StoreInstruction;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Reads a record's class file. A record that is stored or sent is taken apart and made again, so it must give back what it was
 * given, and be equal to its copy.
 */
final class RecordCode {
    /** These give back their argument, or one that is equal and that they would give back. */
    private static final Pattern KEEPING_CALLS =
            Pattern.compile("java/util/((List|Set|Map)\\.copyOf|Objects\\.requireNonNull)\\(L[^;]*;\\).*");

    private static final String CHECK_WITH_MESSAGE =
            "java/util/Objects.requireNonNull(Ljava/lang/Object;Ljava/lang/String;)Ljava/lang/Object;";

    /** In the words of {@link #wordFor}: a parameter is assigned to its own field, or to itself. */
    private static final Pattern KEEPING =
            Pattern.compile("load0 load(\\d+) (keep |text check )*put\\1 |load(\\d+) (keep |text check )*store\\3 ");

    private final ClassModel model;
    private final List<RecordComponentInfo> components;

    /** Where the constructor has each component's parameter. */
    private final Map<String, Integer> slots = new HashMap<>();

    private final String constructor;

    RecordCode(ClassModel model) {
        this.model = model;
        components = model.findAttribute(Attributes.record()).orElseThrow().components();
        int slot = 1;
        for (RecordComponentInfo component : components) {
            slots.put(component.name().stringValue(), slot);
            slot += TypeKind.from(component.descriptorSymbol()).slotSize();
        }
        constructor = wordsOf(codeOf(
                "<init>",
                components.stream()
                        .map(component -> component.descriptor().stringValue())
                        .collect(Collectors.joining("", "(", ")V"))));
    }

    /** What it does that a record that is stored or sent may not, and what to write instead. Null if there is nothing. */
    @Nullable
    String flaw() {
        String rest = KEEPING.matcher(constructor).replaceAll("");
        if (rest.contains("put") || rest.contains("store")) {
            return "its constructor changes a component, and would do so again for each copy: make that change in a"
                    + " static factory method";
        }
        for (RecordComponentInfo component : components) {
            String name = component.name().stringValue();
            List<Instruction> accessor = instructionsOf(name, "()" + component.descriptor());
            if (accessor.size() != 3
                    || !(accessor.getFirst() instanceof LoadInstruction)
                    || !(accessor.get(1) instanceof FieldInstruction get
                            && get.opcode() == Opcode.GETFIELD
                            && get.name().equalsString(name))) {
                return "it has its own accessor " + name + "(): give that method another name";
            }
        }
        return isGenerated("equals", "(Ljava/lang/Object;)Z") && isGenerated("hashCode", "()I")
                ? null
                : "it has its own equals or hashCode: remove them, and keep such records in a Map by their key";
    }

    /** Whether its constructor does more than assign its parameters. */
    boolean hasChecks() {
        return !constructor.replaceAll("load0 load\\d+ put\\d+ ", "").equals("load0 other other ");
    }

    private boolean isGenerated(String name, String descriptor) {
        return instructionsOf(name, descriptor).stream()
                .anyMatch(step -> step instanceof InvokeDynamicInstruction site
                        && site.bootstrapMethod().owner().displayName().equals("ObjectMethods"));
    }

    private List<Instruction> instructionsOf(String name, String descriptor) {
        return codeOf(name, descriptor).stream()
                .filter(Instruction.class::isInstance)
                .map(Instruction.class::cast)
                .toList();
    }

    private List<CodeElement> codeOf(String name, String descriptor) {
        return model.methods().stream()
                .filter(method -> method.methodName().equalsString(name)
                        && method.methodType().equalsString(descriptor))
                .findFirst()
                .flatMap(MethodModel::code)
                .map(CodeModel::elementList)
                .orElse(List.of());
    }

    private String wordsOf(List<CodeElement> code) {
        Set<Label> joins = code.stream()
                .filter(BranchInstruction.class::isInstance)
                .map(jump -> ((BranchInstruction) jump).target())
                .collect(Collectors.toSet());
        return code.stream()
                .map(element -> wordFor(element, joins))
                .filter(Objects::nonNull)
                .map(word -> word + " ")
                .collect(Collectors.joining());
    }

    /** Where two branches join, a value may have come from either. */
    private @Nullable String wordFor(CodeElement element, Set<Label> joins) {
        return switch (element) {
            case LabelTarget target -> joins.contains(target.label()) ? "join" : null;
            case LoadInstruction load -> "load" + load.slot();
            case StoreInstruction store when slots.containsValue(store.slot()) -> "store" + store.slot();
            case IncrementInstruction add when slots.containsValue(add.slot()) -> "store";
            case FieldInstruction put
            when put.opcode() == Opcode.PUTFIELD && put.owner().equals(model.thisClass()) ->
                "put" + slots.get(put.name().stringValue());
            case ConstantInstruction _ -> "text";
            case InvokeInstruction call -> {
                String method = call.owner().asInternalName() + "." + call.name() + call.type();
                yield KEEPING_CALLS.matcher(method).matches()
                        ? "keep"
                        : method.equals(CHECK_WITH_MESSAGE) ? "check" : "other";
            }
            case Instruction other -> other.opcode() == Opcode.CHECKCAST ? "keep" : "other";
            default -> null;
        };
    }
}
