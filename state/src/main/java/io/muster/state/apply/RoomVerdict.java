package io.muster.state.apply;

/** Whether there is room for some work. */
public enum RoomVerdict {
    ADMITTED,
    /** The replicas have yet to grant the room, which they have. */
    PUT_OFF,
    REFUSED
}
