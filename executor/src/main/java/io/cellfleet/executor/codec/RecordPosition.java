package io.cellfleet.executor.codec;

import com.google.protobuf.ByteString;
import org.jspecify.annotations.Nullable;

/**
 * The position of a record or collection in a cell's state, which is the same in every read and
 * write of one command.
 *
 * @param step a state key, a component's name, a map key or an {@link Element}
 * @param isRequiredComponent whether the enclosing record always has a record of one class here
 */
record RecordPosition(@Nullable RecordPosition parent, Object step, boolean isRequiredComponent) {
  /** An element of a list or set. Elements with one key are equal, whatever their indexes. */
  static final class Element {
    private final ListCodec codec;
    private @Nullable Object instance;

    Element(ListCodec codec, @Nullable Object instance) {
      this.codec = codec;
      this.instance = instance;
    }

    /** A parser learns the instance only after the records within it. */
    void setInstance(Object instance) {
      this.instance = instance;
    }

    private Object getKey() {
      return codec.getElementKey(ListCodec.checkElement(instance));
    }

    @Override
    public boolean equals(@Nullable Object other) {
      return other instanceof Element element && getKey().equals(element.getKey());
    }

    @Override
    public int hashCode() {
      return getKey().hashCode();
    }
  }

  static RecordPosition createRoot(ByteString key) {
    return new RecordPosition(null, key, /* isRequiredComponent= */ false);
  }

  RecordPosition enterComponent(RecordMember member) {
    return new RecordPosition(
        this, member.getName(), !member.isOptional() && member.getCodec() instanceof RecordCodec);
  }

  RecordPosition enterCollection(Object key) {
    return new RecordPosition(this, key, /* isRequiredComponent= */ false);
  }

  /** Returns this position, or for a required component, that of the record that it is part of. */
  RecordPosition getOwner() {
    return isRequiredComponent && parent != null ? parent.getOwner() : this;
  }

  /** Returns whether {@code other} is this position or lies within it. */
  boolean contains(@Nullable RecordPosition other) {
    return other != null && (equals(other) || contains(other.parent));
  }
}
