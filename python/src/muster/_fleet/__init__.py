"""The ways to keep a run's workers alive. A fleet is tended from one thread."""

#: What a worker is told. As a variable of its environment, a key is in capitals after `MUSTER_`.
Event = dict[str, str]


def variables_of(event: Event) -> dict[str, str]:
    return {f"MUSTER_{key.upper()}": value for key, value in event.items()}
