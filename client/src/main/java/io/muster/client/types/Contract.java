package io.muster.client.types;

import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Method;
import java.lang.reflect.Modifier;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** What a {@link SharedType} interface declares. Internal: proxies, nodes and the test kit share it. */
public record Contract(Class<?> face, String name, Map<String, Signature> methods) {
    private static final Pattern NAME = Pattern.compile("[A-Za-z][A-Za-z0-9_.-]{0,99}");

    /** Arithmetic would leave a zero as it was. */
    private static final Map<Class<?>, Object> STAND_INS = Map.of(
            boolean.class,
            false,
            char.class,
            'e',
            byte.class,
            (byte) -101,
            short.class,
            (short) -101,
            int.class,
            -101,
            long.class,
            -101L,
            float.class,
            -101.5f,
            double.class,
            -101.5);

    private static final ClassValue<Contract> KNOWN = new ClassValue<>() {
        @Override
        protected Contract computeValue(Class<?> face) {
            return read(face);
        }
    };

    /** One method, with the conversions of its parameters and result. */
    public record Signature(
            Method method, boolean readOnly, boolean blocking, List<Conversion> parameters, Conversion result) {}

    /** A call that was made on a proxy, with its arguments as values. */
    public record Call(Signature signature, @Nullable Object[] arguments) {
        public String method() {
            return signature.method.getName();
        }
    }

    /** Throws {@link IllegalArgumentException} if the interface breaks a rule. */
    public static Contract of(Class<?> face) {
        return KNOWN.get(face);
    }

    /** An instance of the interface that hands each call to {@code handler}, and returns what that does. */
    public <T> T proxy(Class<T> type, Function<Call, @Nullable Object> handler) {
        InvocationHandler calls = (proxy, method, given) -> {
            if (method.getDeclaringClass() == Object.class) {
                return switch (method.getName()) {
                    case "equals" -> proxy == given[0];
                    case "hashCode" -> System.identityHashCode(proxy);
                    default -> name;
                };
            }
            Signature signature = Objects.requireNonNull(methods.get(method.getName()));
            @Nullable Object[] arguments = new Object[signature.parameters.size()];
            Arrays.setAll(arguments, i -> signature.parameters.get(i).toValue(given[i]));
            return handler.apply(new Call(signature, arguments));
        };
        return type.cast(Proxy.newProxyInstance(type.getClassLoader(), new Class<?>[] {type}, calls));
    }

    /** The one call that {@code action} makes. It is not run: the action gets a stand-in for its result, and may not work on that. */
    public <T> Call capture(Class<T> type, Function<T, ?> action) {
        List<Call> made = new ArrayList<>(1);
        Object returned = action.apply(proxy(type, call -> {
            made.add(call);
            return standInFor(call);
        }));
        if (made.size() != 1) {
            throw new IllegalArgumentException("the action must call one method of " + name + ", not " + made.size());
        }
        if (returned != null && !returned.equals(standInFor(made.get(0)))) {
            throw new IllegalArgumentException(
                    "the action must return its call's result unchanged: work on that with the future's thenApply");
        }
        return made.get(0);
    }

    private static @Nullable Object standInFor(Call call) {
        return STAND_INS.get(call.signature.method.getReturnType());
    }

    private static Contract read(Class<?> face) {
        SharedType mark = face.getAnnotation(SharedType.class);
        if (mark == null || !face.isInterface()) {
            throw new IllegalArgumentException(face.getName() + " is not an interface marked @SharedType");
        }
        if (!NAME.matcher(mark.value()).matches()) {
            throw new IllegalArgumentException(face.getName() + ": a type's name must match " + NAME);
        }
        Map<String, Signature> methods = new TreeMap<>();
        for (Method method : face.getMethods()) {
            try {
                if (!Modifier.isStatic(method.getModifiers()) && methods.put(method.getName(), read(method)) != null) {
                    throw new IllegalArgumentException("methods are called by name, so they cannot be overloaded");
                }
            } catch (IllegalArgumentException e) {
                throw new IllegalArgumentException(face.getName() + "." + method.getName() + ": " + e.getMessage(), e);
            }
        }
        return new Contract(face, mark.value(), Collections.unmodifiableMap(methods));
    }

    private static Signature read(Method method) {
        boolean readOnly = method.isAnnotationPresent(ReadOnly.class);
        boolean blocking = method.isAnnotationPresent(Blocking.class);
        if (method.getName().equals("delete")) {
            throw new IllegalArgumentException("every type has a delete of Muster's own");
        }
        List<Conversion> parameters = Arrays.stream(method.getGenericParameterTypes())
                .map(Conversion::of)
                .toList();
        return new Signature(method, readOnly, blocking, parameters, Conversion.of(method.getGenericReturnType()));
    }
}
