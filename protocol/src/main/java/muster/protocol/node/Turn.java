package muster.protocol.node;

import java.util.ArrayList;
import java.util.List;
import muster.protocol.Moment;

/** The time of the event that is being handled, and the effects that it has had so far. */
public final class Turn {
  private Moment now;
  private long millis;
  private List<Effect> effects = new ArrayList<>();

  public Turn(Moment now) {
    this.now = now;
    this.millis = now.millis();
  }

  public void begin(Moment now) {
    this.now = now;
    this.millis = now.millis();
  }

  public Moment now() {
    return now;
  }

  public long millis() {
    return millis;
  }

  public void emit(Effect effect) {
    effects.add(effect);
  }

  public void note(String text) {
    emit(new Effect.Log(false, text));
  }

  public void warn(String text) {
    emit(new Effect.Log(true, text));
  }

  /** Hands over the effects. */
  public List<Effect> end() {
    if (effects.isEmpty()) {
      return List.of();
    }
    List<Effect> done = effects;
    effects = new ArrayList<>();
    return done;
  }
}
