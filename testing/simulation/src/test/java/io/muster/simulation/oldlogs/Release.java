package io.muster.simulation.oldlogs;

import io.muster.protocol.Versions;
import java.io.IOException;
import java.io.InputStream;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassHierarchyResolver;
import java.lang.classfile.ClassTransform;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.CodeElement;
import java.lang.classfile.CodeTransform;
import java.lang.constant.ClassDesc;
import java.lang.constant.MethodTypeDesc;
import java.lang.reflect.Field;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiFunction;
import java.util.jar.JarEntry;
import java.util.jar.JarFile;
import java.util.stream.Stream;
import org.apache.commons.lang3.function.Failable;
import org.apache.commons.lang3.reflect.ConstructorUtils;
import org.apache.commons.lang3.reflect.FieldUtils;
import org.apache.commons.lang3.reflect.MethodUtils;

/**
 * The jars of an earlier release, loaded apart from this one's classes. Releases moved and renamed their classes, so a
 * name here is a pattern. The only change is that its log tells {@link SimulatedLogs} of each entry.
 */
final class Release extends URLClassLoader {
    final int format;
    private final List<String> classNames = new ArrayList<>();
    private final Map<String, Class<?>> types = new HashMap<>();

    static Release builtIn(Path checkout) throws IOException {
        try (Stream<Path> files = Files.list(checkout.resolve("cli/target/run"))) {
            return new Release(
                    files.filter(file -> file.toString().endsWith(".jar")).toList());
        }
    }

    private Release(List<Path> jars) throws IOException {
        super(
                jars.stream().map(jar -> Failable.get(jar.toUri()::toURL)).toArray(URL[]::new),
                ClassLoader.getPlatformClassLoader());
        for (Path jar : jars) {
            try (JarFile file = new JarFile(jar.toFile())) {
                file.stream()
                        .map(JarEntry::getName)
                        .filter(name -> name.startsWith("io/muster/") && name.endsWith(".class"))
                        .forEach(name ->
                                classNames.add(name.replace(".class", "").replace('/', '.')));
            }
        }
        format = readFormat();
    }

    /** From 0.7.0 on, a release greets with the version before its own. */
    private int readFormat() {
        Field own = classNames.contains(Versions.class.getName())
                ? FieldUtils.getField(type("protocol\\.Versions"), "CURRENT")
                : null;
        return (int) Failable.get(
                () -> own == null ? FieldUtils.readStaticField(type("protocol\\.Frames"), "VERSION") : own.get(null));
    }

    Class<?> type(String name) {
        return types.computeIfAbsent(name, this::find);
    }

    private Class<?> find(String name) {
        List<String> found = classNames.stream()
                .filter(each -> each.matches(".*\\.(" + name + ")"))
                .distinct()
                .toList();
        if (found.size() != 1) {
            throw new IllegalArgumentException(name + " names " + found);
        }
        return Failable.get(() -> loadClass(found.getFirst()));
    }

    Object make(String type, Object... arguments) {
        return Failable.get(() -> {
            var constructors = type(type).getDeclaredConstructors();
            if (constructors.length > 1) {
                return ConstructorUtils.invokeConstructor(type(type), arguments);
            }
            constructors[0].setAccessible(true);
            return constructors[0].newInstance(arguments);
        });
    }

    Object callStatic(String type, String method, Object... arguments) {
        return Failable.get(() -> MethodUtils.invokeStaticMethod(type(type), method, arguments));
    }

    static Object call(Object target, String method, Object... arguments) {
        return Failable.get(() -> MethodUtils.invokeMethod(target, true, method, arguments));
    }

    static Object field(Object target, String name) {
        return Failable.get(() -> FieldUtils.readField(target, name, true));
    }

    /** The body is given a method's name and its arguments. */
    Object implement(String type, BiFunction<String, Object[], Object> body) {
        return Proxy.newProxyInstance(
                this,
                new Class<?>[] {type(type)},
                (proxy, method, arguments) -> method.isDefault() && format >= 5
                        ? InvocationHandler.invokeDefault(proxy, method, arguments)
                        : body.apply(method.getName(), arguments));
    }

    @Override
    protected Class<?> findClass(String name) throws ClassNotFoundException {
        if (name.equals(SimulatedLogs.class.getName())) {
            return SimulatedLogs.class;
        }
        if (!name.endsWith(".LogStore")) {
            return super.findClass(name);
        }
        try (InputStream in = getResourceAsStream(name.replace('.', '/') + ".class")) {
            byte[] bytes = tapAppends(in.readAllBytes());
            return defineClass(name, bytes, 0, bytes.length);
        } catch (IOException e) {
            throw new ClassNotFoundException(name, e);
        }
    }

    private byte[] tapAppends(byte[] logStore) {
        ClassFile files =
                ClassFile.of(ClassFile.ClassHierarchyResolverOption.of(ClassHierarchyResolver.ofResourceParsing(this)));
        CodeTransform tap = new CodeTransform() {
            @Override
            public void atStart(CodeBuilder code) {
                code.iload(1).lload(2).lload(4).aload(6);
                if (format >= 5) {
                    code.invokevirtual(
                            ClassDesc.of(type("Payload").getName()), "toArray", MethodTypeDesc.ofDescriptor("()[B"));
                }
                code.invokestatic(
                        ClassDesc.of(SimulatedLogs.class.getName()),
                        "onAppend",
                        MethodTypeDesc.ofDescriptor("(IJJ[B)V"));
            }

            @Override
            public void accept(CodeBuilder code, CodeElement element) {
                code.with(element);
            }
        };
        return files.transformClass(
                files.parse(logStore),
                ClassTransform.transformingMethodBodies(
                        method -> method.methodName().equalsString("append"), tap));
    }
}
