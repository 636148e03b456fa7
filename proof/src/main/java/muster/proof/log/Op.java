package muster.proof.log;

import java.util.List;
import java.util.Locale;
import muster.proof.codec.Decoder;
import muster.proof.codec.Encoder;
import muster.proof.codec.MalformedException;

/** How the records of one key merge. */
public enum Op {
  SET(0),
  ADD(1),
  LOG(2),
  /** States a sum outright. It belongs to its key's {@code add} series. */
  COUNT(3),
  /** Says which rows of a sheet count. It has no value of its own. */
  SHEET(4);

  /** Those that a merged value can have. */
  public static final List<Op> OF_VALUES = List.of(SET, ADD, LOG);

  private final int code;

  Op(int code) {
    this.code = code;
  }

  public static Op read(Decoder in) {
    return fromCode(in.u8());
  }

  public static Op fromCode(int code) {
    return switch (code) {
      case 0 -> SET;
      case 1 -> ADD;
      case 2 -> LOG;
      case 3 -> COUNT;
      case 4 -> SHEET;
      default -> throw new MalformedException("unknown op " + code);
    };
  }

  /** The op that people write as {@code set}, {@code add} or {@code log}. */
  public static Op parse(String text) {
    return switch (text) {
      case "set" -> SET;
      case "add" -> ADD;
      case "log" -> LOG;
      default -> throw new MalformedException("op must be set, add or log");
    };
  }

  /** The op of the series that a record with this op is in. */
  public Op series() {
    return this == COUNT ? ADD : this;
  }

  public void write(Encoder out) {
    out.u8(code);
  }

  public int code() {
    return code;
  }

  public String text() {
    return name().toLowerCase(Locale.ROOT);
  }
}
