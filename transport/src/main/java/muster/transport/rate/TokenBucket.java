package muster.transport.rate;

/** A token bucket. Spending may overdraw it, which later income pays back. */
public final class TokenBucket {
  private final long burstMillis;
  private double perSecond;
  private double balance;
  private long atMillis;

  public TokenBucket(double perSecond, long burstMillis, long nowMillis) {
    this.perSecond = perSecond;
    this.burstMillis = burstMillis;
    this.balance = perSecond * burstMillis / 1000;
    this.atMillis = nowMillis;
  }

  public double perSecond() {
    return perSecond;
  }

  public void setPerSecond(double perSecond) {
    this.perSecond = perSecond;
  }

  public double balance(long nowMillis) {
    double income = perSecond * (nowMillis - atMillis) / 1000;
    balance = Math.min(balance + income, perSecond * burstMillis / 1000);
    atMillis = nowMillis;
    return balance;
  }

  public void spend(double amount, long nowMillis) {
    balance = balance(nowMillis) - amount;
  }

  /** How long until it is no longer overdrawn. */
  public long debtMillis(long nowMillis) {
    return (long) Math.ceil(Math.max(0, -balance(nowMillis)) * 1000 / perSecond);
  }
}
