package io.cellfleet.api;

import java.lang.annotation.Documented;
import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;

/**
 * Declares, on any {@link Cell} class, that members of an earlier version were removed on purpose,
 * and not renamed or moved. Every later version needs the annotation too, until the member returns.
 *
 * <p>A member that takes their place starts empty. Their data stays in the bucket, where a rollback
 * finds it. This version never refuses a write to protect that data, so a record that it rebuilds
 * keeps it only if the command is the update of that one record.
 */
@Documented
@Retention(RetentionPolicy.RUNTIME)
@Target(ElementType.TYPE)
public @interface Replaces {
  /**
   * The paths of the removed members, as the start-up error prints them: {@code
   * "account.balance.cents"}, {@code "account.expireHold()"}. If a state has several classes,
   * {@code "account.balance<Summary>.cents"} names a member of one, and {@code
   * "account.balance<Summary>"} that class.
   */
  String[] value();
}
