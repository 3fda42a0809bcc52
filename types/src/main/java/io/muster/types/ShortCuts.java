package io.muster.types;

import java.lang.classfile.CodeElement;
import java.lang.classfile.CodeModel;
import java.lang.classfile.Label;
import java.lang.classfile.Opcode;
import java.lang.classfile.instruction.ArrayStoreInstruction;
import java.lang.classfile.instruction.BranchInstruction;
import java.lang.classfile.instruction.FieldInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.classfile.instruction.LabelTarget;
import java.lang.classfile.instruction.LookupSwitchInstruction;
import java.lang.classfile.instruction.ReturnInstruction;
import java.lang.classfile.instruction.TableSwitchInstruction;
import java.lang.classfile.instruction.ThrowInstruction;
import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/** Judges whether a comparison's {@code a == b} is only a short cut, so that a copy, which takes the long way, does the same. */
final class ShortCuts {
    private final List<CodeElement> code;
    private final Map<Label, Integer> places = new HashMap<>();

    ShortCuts(CodeModel method) {
        code = method.elementList();
        for (int at = 0; at < code.size(); at++) {
            if (code.get(at) instanceof LabelTarget target) {
                places.put(target.label(), at);
            }
        }
    }

    /** Whether only one way from that branch sets a field, or only the short one stores, calls or throws. */
    boolean hasEffect(int branchAt) {
        BranchInstruction branch = (BranchInstruction) code.get(branchAt);
        BitSet jumped = reachedFrom(placeOf(branch.target()));
        BitSet passed = reachedFrom(branchAt + 1);
        BitSet ifSame = branch.opcode() == Opcode.IF_ACMPEQ ? jumped : passed;
        return IntStream.range(0, code.size())
                .filter(at -> jumped.get(at) != passed.get(at))
                .anyMatch(at -> switch (code.get(at)) {
                    case FieldInstruction field ->
                        field.opcode() == Opcode.PUTFIELD || field.opcode() == Opcode.PUTSTATIC;
                    case ArrayStoreInstruction _, InvokeInstruction _, ThrowInstruction _ -> ifSame.get(at);
                    default -> false;
                });
    }

    private BitSet reachedFrom(int start) {
        BitSet reached = new BitSet();
        for (Deque<Integer> ahead = new ArrayDeque<>(List.of(start)); !ahead.isEmpty(); ) {
            int at = ahead.pop();
            if (at < code.size() && !reached.get(at)) {
                reached.set(at);
                addFollowers(at, ahead);
            }
        }
        return reached;
    }

    private void addFollowers(int at, Deque<Integer> ahead) {
        switch (code.get(at)) {
            case ReturnInstruction _, ThrowInstruction _ -> {}
            case BranchInstruction branch -> {
                ahead.push(placeOf(branch.target()));
                if (branch.opcode() != Opcode.GOTO && branch.opcode() != Opcode.GOTO_W) {
                    ahead.push(at + 1);
                }
            }
            case TableSwitchInstruction choice -> {
                ahead.push(placeOf(choice.defaultTarget()));
                choice.cases().forEach(each -> ahead.push(placeOf(each.target())));
            }
            case LookupSwitchInstruction choice -> {
                ahead.push(placeOf(choice.defaultTarget()));
                choice.cases().forEach(each -> ahead.push(placeOf(each.target())));
            }
            default -> ahead.push(at + 1);
        }
    }

    private int placeOf(Label label) {
        return places.getOrDefault(label, code.size());
    }
}
