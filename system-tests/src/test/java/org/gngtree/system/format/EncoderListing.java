package org.gngtree.system.format;

import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.domain.JavaClasses;
import java.io.IOException;
import java.io.InputStream;
import java.lang.classfile.ClassFile;
import java.lang.classfile.CodeElement;
import java.lang.classfile.CodeModel;
import java.lang.classfile.MethodModel;
import java.lang.classfile.instruction.ConstantInstruction;
import java.lang.classfile.instruction.FieldInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.classfile.instruction.LoadInstruction;
import java.lang.classfile.instruction.OperatorInstruction;
import java.util.List;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/**
 * Lists a hash of the methods of each class that read or write a byte buffer or a data stream. Binary messages and scratch files have
 * no schema, and their contents depend on timing, so their code stands for their layout.
 */
final class EncoderListing {
    private static final Pattern BUFFER_ACCESS =
            Pattern.compile("java/nio/ByteBuffer\\.(put|get|as|order).*|java/io/Data(Out|In)put\\w*\\.(write|read).*");

    private EncoderListing() {}

    static SortedSet<String> listLines(JavaClasses classes) throws IOException {
        SortedSet<String> lines = new TreeSet<>();
        for (JavaClass owner : classes) {
            if (owner.getPackageName().matches("org\\.gngtree\\.(cluster|core)\\..*")) {
                List<String> methods = describeEncoders(owner.reflect());
                if (!methods.isEmpty()) {
                    lines.add("encoder %s %08x"
                            .formatted(SchemaListing.describeType(owner.reflect()), methods.hashCode()));
                }
            }
        }
        return lines;
    }

    static List<String> describeEncoders(Class<?> type) throws IOException {
        try (InputStream input = type.getResourceAsStream("/" + type.getName().replace('.', '/') + ".class")) {
            return ClassFile.of().parse(input.readAllBytes()).methods().stream()
                    .map(MethodModel::code)
                    .flatMap(code -> code.stream())
                    .filter(EncoderListing::accessesBuffer)
                    .map(code -> code.elementStream()
                            .map(EncoderListing::describeInstruction)
                            .collect(Collectors.joining()))
                    .sorted()
                    .toList();
        }
    }

    private static boolean accessesBuffer(CodeModel code) {
        return code.elementStream()
                .anyMatch(element -> element instanceof InvokeInstruction call
                        && BUFFER_ACCESS
                                .matcher(call.owner().asInternalName() + "." + call.name())
                                .matches());
    }

    /** Omits line numbers, texts and class names, which change without an effect on the bytes. */
    private static String describeInstruction(CodeElement element) {
        return switch (element) {
            case InvokeInstruction call -> call.name() + " ";
            case FieldInstruction field -> field.name() + " ";
            case LoadInstruction load -> "local" + load.slot() + " ";
            case OperatorInstruction operator -> operator.opcode() + " ";
            case ConstantInstruction constant when constant.constantValue() instanceof Number number -> number + " ";
            default -> "";
        };
    }
}
