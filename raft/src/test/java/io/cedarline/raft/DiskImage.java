package io.cedarline.raft;

import io.cedarline.raft.LogEntry.MembershipChange;
import java.util.ArrayList;
import java.util.List;

/** The contents of a replica's log and hard state at one moment. */
final class DiskImage {
  HardState hardState = HardState.INITIAL;
  private LogPosition base = new LogPosition(0, 0);
  private Membership baseMembership;
  private final List<LogEntry> entries = new ArrayList<>();
  private final List<LogEntry> membershipEntries = new ArrayList<>();

  DiskImage(Membership initialMembership) {
    baseMembership = initialMembership;
  }

  DiskImage copy() {
    return copyUpTo(getLastIndex());
  }

  DiskImage copyUpTo(long lastIndex) {
    DiskImage copy = new DiskImage(baseMembership);
    copy.hardState = hardState;
    copy.base = base;
    copy.append(getEntries(base.index() + 1, lastIndex));
    return copy;
  }

  long getBaseIndex() {
    return base.index();
  }

  long getLastIndex() {
    return base.index() + entries.size();
  }

  long getTerm(long index) {
    return index == base.index() ? base.term() : getEntry(index).term();
  }

  boolean contains(long term, long index) {
    return index < base.index() || (index <= getLastIndex() && getTerm(index) == term);
  }

  LogEntry getEntry(long index) {
    return entries.get((int) (index - base.index() - 1));
  }

  List<LogEntry> getEntries(long fromIndex, long toIndex) {
    return List.copyOf(
        entries.subList((int) (fromIndex - base.index() - 1), (int) (toIndex - base.index())));
  }

  long getMembershipIndex() {
    return membershipEntries.isEmpty() ? 0 : membershipEntries.getLast().index();
  }

  Membership getMembership() {
    return membershipEntries.isEmpty()
        ? baseMembership
        : ((MembershipChange) membershipEntries.getLast().payload()).membership();
  }

  void append(List<LogEntry> added) {
    for (LogEntry entry : added) {
      entries.subList((int) (entry.index() - base.index() - 1), entries.size()).clear();
      membershipEntries.removeIf(held -> held.index() >= entry.index());
      entries.add(entry);
      if (entry.payload() instanceof MembershipChange) {
        membershipEntries.add(entry);
      }
    }
  }

  /** Drops the entries up to and including {@code index}. */
  void trim(long index) {
    while (base.index() < index) {
      LogEntry entry = entries.removeFirst();
      base = new LogPosition(entry.term(), entry.index());
      if (entry.payload() instanceof MembershipChange change) {
        baseMembership = change.membership();
        membershipEntries.removeFirst();
      }
    }
  }
}
