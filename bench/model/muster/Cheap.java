package muster.protocol.prove;
public class Cheap { public static boolean current(muster.protocol.view.HubView v, long nanos) { return Currency.seemsCovered(v, nanos); } }
