package org.evbuf.protocol.wire;

import static org.objectweb.asm.Opcodes.AALOAD;
import static org.objectweb.asm.Opcodes.ACC_FINAL;
import static org.objectweb.asm.Opcodes.ACC_PUBLIC;
import static org.objectweb.asm.Opcodes.ALOAD;
import static org.objectweb.asm.Opcodes.ARETURN;
import static org.objectweb.asm.Opcodes.ASTORE;
import static org.objectweb.asm.Opcodes.ATHROW;
import static org.objectweb.asm.Opcodes.CHECKCAST;
import static org.objectweb.asm.Opcodes.DUP;
import static org.objectweb.asm.Opcodes.F_SAME1;
import static org.objectweb.asm.Opcodes.GETFIELD;
import static org.objectweb.asm.Opcodes.IADD;
import static org.objectweb.asm.Opcodes.INVOKEINTERFACE;
import static org.objectweb.asm.Opcodes.INVOKESPECIAL;
import static org.objectweb.asm.Opcodes.INVOKESTATIC;
import static org.objectweb.asm.Opcodes.INVOKEVIRTUAL;
import static org.objectweb.asm.Opcodes.IRETURN;
import static org.objectweb.asm.Opcodes.NEW;
import static org.objectweb.asm.Opcodes.POP;
import static org.objectweb.asm.Opcodes.PUTFIELD;
import static org.objectweb.asm.Opcodes.RETURN;
import static org.objectweb.asm.Opcodes.V17;

import io.netty.buffer.ByteBuf;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodHandles.Lookup.ClassOption;
import java.lang.invoke.MethodType;
import java.lang.reflect.RecordComponent;
import java.util.Map;
import org.objectweb.asm.ClassWriter;
import org.objectweb.asm.Label;
import org.objectweb.asm.MethodVisitor;
import org.objectweb.asm.Type;

/**
 * Defines a class that lays out one record as its components in order, with no reflection and no
 * boxing. For {@code record R(long a, String b)} it amounts to this:
 *
 * <pre>
 * int size(R r)                            { return 8 + parts[1].size(r.b); }
 * void write(ByteBuf out, R r, Splicer s)  { out.writeLong(r.a); parts[1].write(out, r.b, s); }
 * R read(ByteBuf in)                       { return new R(in.readLong(), parts[1].read(in)); }
 * </pre>
 *
 * <p>So decoding runs the record's own checks. The class is the record's nestmate, and may use its
 * private fields.
 */
final class RecordLayouts {
  /** A primitive, by its name in {@link ByteBuf}'s methods. */
  private record Primitive(String name, int bytes) {}

  private static final Map<Class<?>, Primitive> PRIMITIVES =
      Map.of(
          boolean.class, new Primitive("Boolean", 1),
          int.class, new Primitive("Int", 4),
          long.class, new Primitive("Long", 8));

  private static final String OBJECT = Type.getInternalName(Object.class);
  private static final String BUFFER = Type.getInternalName(ByteBuf.class);
  private static final String LAYOUT = Type.getInternalName(Layout.class);
  private static final String PARTS = Layout[].class.descriptorString();
  private static final String SIZE = descriptor(int.class, Object.class);
  private static final String READ = descriptor(Object.class, ByteBuf.class);
  private static final String WRITE =
      descriptor(void.class, ByteBuf.class, Object.class, Splicer.class);

  private final ClassWriter writer = new ClassWriter(ClassWriter.COMPUTE_MAXS);
  private final Class<?> type;
  private final RecordComponent[] components;
  private final String record;
  private final String self;

  private RecordLayouts(Class<?> type) {
    this.type = type;
    components = type.getRecordComponents();
    record = Type.getInternalName(type);
    self = record.concat("Layout");
  }

  static Layout of(Class<?> type) {
    try {
      return new RecordLayouts(type).define();
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("cannot lay out " + type, e);
    }
  }

  private Layout define() throws ReflectiveOperationException {
    Layout[] parts = new Layout[components.length];
    for (int i = 0; i < parts.length; i++) {
      if (!PRIMITIVES.containsKey(components[i].getType())) {
        parts[i] = Layouts.of(components[i].getGenericType());
      }
    }
    writer.visit(V17, ACC_PUBLIC | ACC_FINAL, self, null, OBJECT, new String[] {LAYOUT});
    writer.visitField(ACC_FINAL, "parts", PARTS, null, null);
    addConstructor();
    addSize();
    addWrite();
    addRead();
    return (Layout)
        MethodHandles.privateLookupIn(type, MethodHandles.lookup())
            .defineHiddenClass(writer.toByteArray(), true, ClassOption.NESTMATE)
            .lookupClass()
            .getConstructor(Layout[].class)
            .newInstance((Object) parts);
  }

  private void addConstructor() {
    MethodVisitor code = begin("<init>", descriptor(void.class, Layout[].class));
    code.visitVarInsn(ALOAD, 0);
    code.visitMethodInsn(INVOKESPECIAL, OBJECT, "<init>", "()V", false);
    code.visitVarInsn(ALOAD, 0);
    code.visitVarInsn(ALOAD, 1);
    code.visitFieldInsn(PUTFIELD, self, "parts", PARTS);
    end(code, RETURN);
  }

  private void addSize() {
    MethodVisitor code = begin("size", SIZE);
    castToRecord(code, 1);
    code.visitLdcInsn(0);
    for (int i = 0; i < components.length; i++) {
      Primitive primitive = PRIMITIVES.get(components[i].getType());
      if (primitive != null) {
        code.visitLdcInsn(primitive.bytes);
      } else {
        pushPart(code, i);
        pushComponent(code, 1, i);
        code.visitMethodInsn(INVOKEINTERFACE, LAYOUT, "size", SIZE, true);
      }
      code.visitInsn(IADD);
    }
    end(code, IRETURN);
  }

  private void addWrite() {
    MethodVisitor code = begin("write", WRITE);
    castToRecord(code, 2);
    for (int i = 0; i < components.length; i++) {
      Primitive primitive = PRIMITIVES.get(components[i].getType());
      if (primitive != null) {
        code.visitVarInsn(ALOAD, 1);
        pushComponent(code, 2, i);
        String signature = descriptor(ByteBuf.class, components[i].getType());
        code.visitMethodInsn(
            INVOKEVIRTUAL, BUFFER, "write".concat(primitive.name), signature, false);
        code.visitInsn(POP);
      } else {
        pushPart(code, i);
        code.visitVarInsn(ALOAD, 1);
        pushComponent(code, 2, i);
        code.visitVarInsn(ALOAD, 3);
        code.visitMethodInsn(INVOKEINTERFACE, LAYOUT, "write", WRITE, true);
      }
    }
    end(code, RETURN);
  }

  private void addRead() {
    MethodVisitor code = begin("read", READ);
    Label construct = new Label();
    Label refused = new Label();
    code.visitTryCatchBlock(construct, refused, refused, null);
    code.visitTypeInsn(NEW, record);
    code.visitInsn(DUP);
    Class<?>[] types = new Class<?>[components.length];
    for (int i = 0; i < components.length; i++) {
      types[i] = components[i].getType();
      Primitive primitive = PRIMITIVES.get(types[i]);
      if (primitive != null) {
        code.visitVarInsn(ALOAD, 1);
        code.visitMethodInsn(
            INVOKEVIRTUAL, BUFFER, "read".concat(primitive.name), descriptor(types[i]), false);
      } else {
        pushPart(code, i);
        code.visitVarInsn(ALOAD, 1);
        code.visitMethodInsn(INVOKEINTERFACE, LAYOUT, "read", READ, true);
        code.visitTypeInsn(CHECKCAST, Type.getInternalName(types[i]));
      }
    }
    code.visitLabel(construct);
    code.visitMethodInsn(INVOKESPECIAL, record, "<init>", descriptor(void.class, types), false);
    code.visitInsn(ARETURN);
    code.visitLabel(refused);
    code.visitFrame(F_SAME1, 0, null, 1, new Object[] {Type.getInternalName(Throwable.class)});
    code.visitLdcInsn(type.getName());
    String signature = descriptor(MalformedException.class, Throwable.class, String.class);
    code.visitMethodInsn(INVOKESTATIC, LAYOUT, "refused", signature, true);
    end(code, ATHROW);
  }

  private MethodVisitor begin(String name, String descriptor) {
    MethodVisitor code = writer.visitMethod(ACC_PUBLIC, name, descriptor, null, null);
    code.visitCode();
    return code;
  }

  private static void end(MethodVisitor code, int lastInstruction) {
    code.visitInsn(lastInstruction);
    code.visitMaxs(0, 0);
    code.visitEnd();
  }

  private void castToRecord(MethodVisitor code, int variable) {
    code.visitVarInsn(ALOAD, variable);
    code.visitTypeInsn(CHECKCAST, record);
    code.visitVarInsn(ASTORE, variable);
  }

  private void pushPart(MethodVisitor code, int index) {
    code.visitVarInsn(ALOAD, 0);
    code.visitFieldInsn(GETFIELD, self, "parts", PARTS);
    code.visitLdcInsn(index);
    code.visitInsn(AALOAD);
  }

  private void pushComponent(MethodVisitor code, int variable, int index) {
    RecordComponent component = components[index];
    code.visitVarInsn(ALOAD, variable);
    code.visitFieldInsn(
        GETFIELD, record, component.getName(), component.getType().descriptorString());
  }

  private static String descriptor(Class<?> result, Class<?>... parameters) {
    return MethodType.methodType(result, parameters).toMethodDescriptorString();
  }
}
