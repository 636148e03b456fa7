package muster.transport.flow;
/** Trial. */
public final class T {
  private T() {}
  public static final boolean FIFO = n("T_FIFO",0)>0, WAKE = n("T_WAKE",1)>0, AMPLE = n("T_AMPLE",0)>0;
  public static final long NOCUT = n("T_NOCUT", 0);
  public static long n(String k, long d) { String v=System.getenv(k); return v==null?d:Long.parseLong(v); }
}
