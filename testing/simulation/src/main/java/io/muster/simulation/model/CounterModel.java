package io.muster.simulation.model;

record CounterModel(long value) implements Model {
    @Override
    public Model run(int call, ModelRequest request, Answers answers) {
        long next = value;
        Object result = switch (request.method()) {
            case "get" -> value;
            case "set" -> {
                next = request.number(0);
                yield value;
            }
            case "add" -> {
                next += request.number(0);
                yield next;
            }
            case "get-and-add" -> {
                next += request.number(0);
                yield value;
            }
            case "compare-and-set" -> {
                boolean matches = value == request.number(0);
                next = matches ? request.number(1) : value;
                yield matches;
            }
            case "claim" -> {
                next += Math.clamp(request.number(1) - value, 0, request.number(0));
                yield Vector.of(value, next - value);
            }
            default -> throw Model.notModelled(request);
        };
        answers.ok(call, result);
        return new CounterModel(next);
    }
}
