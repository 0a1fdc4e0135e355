// The encodings that today's servers no longer write, laid out by hand. tests/test_migration.py has the others.
#include "node/rdb/reader.h"

#include <absl/strings/escaping.h>
#include <absl/strings/str_replace.h>
#include <gtest/gtest.h>

namespace lockstep::rdb {
namespace {

Bytes from_hex(View hex) { return absl::HexStringToBytes(absl::StrReplaceAll(to_absl(hex), {{" ", ""}})); }

class Transcript final : public Discard, public FileSink {
 public:
  void begin(Type type) override { scored_ = type == Type::kSortedSet; }
  void element(View element, View detail) override {
    text += element;
    if (!detail.empty()) text += scored_ ? fmt::format("={}", load<double>(detail.data())) : "=" + Bytes(detail);
    text += ' ';
  }
  ValueSink& key(const Key& key) override {
    text += fmt::format("[{} {} {}] ", key.database, key.name, key.deadline.value_or(0));
    return *this;
  }
  void unsupported(View what, bool /*of_key*/) override { text += fmt::format("<{}> ", what); }
  void left_out(View what) override { text += fmt::format("<without {}> ", what); }
  void library(View source) override { text += source; }

  Bytes text;

 private:
  bool scored_ = false;
};

Bytes value(View hex) {
  const Bytes bytes = from_hex(hex);
  Input in(bytes, kMiB);
  Transcript transcript;
  read_value(in, transcript);
  EXPECT_EQ(in.left(), 0U);
  return transcript.text;
}

// It arrives a byte at a time, so everything straddles parts.
Bytes file(View bytes) {
  Input in(bytes.size(), [bytes, next = size_t{0}]() mutable { return bytes.substr(next++, 1); });
  Transcript transcript;
  try {
    read_file(in, transcript);
  } catch (const Malformed& error) {
    return error.cause;
  }
  return transcript.text;
}

TEST(Reader, StringsAsNumbersAndCompressed) {
  EXPECT_EQ(value("00 c0 ff"), "-1 ");
  EXPECT_EQ(value("00 c2 00 00 00 80"), "-2147483648 ");
  EXPECT_EQ(value("00 c3 06 0c  01 61 62  e0 01 01"), "abababababab ");
  EXPECT_EQ(value("00 c3 0b 12  02 61 62 63  e0 02 02  00 64  20 04"), "abcabcabcabcabdbca ");
  EXPECT_THROW(value("00 c3 06 0c  01 61 62  e0 01 02"), Malformed);  // copies from before the start
}

TEST(Reader, OldLayouts) {
  EXPECT_EQ(value("09 09  01  01 6b  02 01 76 77 00  ff"), "k=vw ");  // a zipmap
  // A ziplist of a string and numbers in 0, 1, 3 and 8 bytes, as a list and as one node of a list.
  constexpr View kZiplist =
      "22  22000000 17000000 0500  00 01 61  03 fd  02 fe 80  03 f0 000080  05 e0 0100000001000000  ff";
  EXPECT_EQ(value(fmt::format("0a {}", kZiplist)), "a 12 -128 -8388608 4294967297 ");
  EXPECT_EQ(value(fmt::format("0e 01 {}", kZiplist)), "a 12 -128 -8388608 4294967297 ");
  EXPECT_THROW(value(fmt::format("0d {}", kZiplist)), Malformed);  // a hash needs pairs
  EXPECT_EQ(value("0c 13  13000000 0d000000 0200  00 01 61  03 03 312e35  ff"), "a=1.5 ");
  EXPECT_EQ(value("03 02  01 61 03 322e35  01 62 ff"), "a=2.5 b=-inf ");  // scores as text
}

TEST(Reader, AStreamOfRedis88) {
  constexpr View kId = "0000000000000001 0000000000000001";
  // No entries; a group whose one pending entry has no consumer; one producer with one id.
  EXPECT_EQ(value(fmt::format("1b 00  00 0101 0000 0101 01  01 0167 0101 01  01 {0} 0000000000000000 01  00  01 {0}"
                              "4064 4064  01 0170 01 0169 0101  01 00",
                              kId)),
            "<without a stream's record of XADD IDMP ids> ");
}

TEST(Reader, AFileNamesWhatHasNoPlaceHereAndGoesOn) {
  const Bytes bytes = "REDIS0004" + from_hex(
                                        "fe 03  fd 02000000  f9 05  00 01 61 01 62"
                                        "07 01 6d  81 0420c41461c82400  02 05  05 01 78  00"
                                        "00 01 63 01 64  ff");
  EXPECT_EQ(file(bytes), "[3 a 2000] b [3 m 0] <a value of the module type BCDEFGHIJ> [3 c 0] d ");
  for (size_t size = 6; size < bytes.size(); ++size) EXPECT_EQ(file(bytes.substr(0, size)), "it ends early");
}

// Listpacks of the fields `a` and `b`, and of the template's number 7 with the values `x` and 5.
constexpr View kFields = "0d 0d000000 0200  816102 816202 ff";
constexpr View kValues = "0e 0e000000 0300  0701 817802 0501 ff";

TEST(Reader, APayloadsHashBringsItsTemplate) {
  for (const View fields : {View("01 02 0161 0162"), View("00 0d 0d000000 0200  816102 816202 ff")}) {
    EXPECT_EQ(value(fmt::format("1d {} {}", fields, kValues)), "a=x b=5 ");
    EXPECT_EQ(value(fmt::format("1f {} 0178 c005", fields)), "a=x b=5 ");
  }
  EXPECT_THROW(value(fmt::format("1d 01 01 0161 {}", kValues)), Malformed);
  EXPECT_THROW(value(fmt::format("1d 01 03 0161 0162 0163 {}", kValues)), Malformed);
  EXPECT_THROW(value(fmt::format("1d 02 {} {}", kFields, kValues)), Malformed);
  EXPECT_THROW(value(fmt::format("1e {}", kValues)), Malformed);  // only a file has templates to refer to
}

TEST(Reader, AFileOfRedis812) {
  const Bytes body = fmt::format(
      "f2 07 02 0161 0162  f1 1e 0168 {0}  20 0169 07 0179 017a"
      "1c 016a 03 01 09  00 01 0100000000000000  01 03 0161  05 00 0162"
      "21 016b 10 02 abcd  22 016c 0000000000000000 {1}  23 016d 0100000000000000 02 00 0161 01 0162"
      "00 016e 0176  ff 0000000000000000",
      kValues, kFields);
  EXPECT_EQ(
      file("REDIS0017" + from_hex(body)),
      "[0 h 0] a=x b=5 [0 i 0] a=y b=z [0 j 0] <an array> [0 k 0] <a roaring bitmap> [0 l 0] <a set whose members "
      "expire> [0 m 0] <a set whose members expire> [0 n 0] v ");
  EXPECT_EQ(file("REDIS0017" + from_hex("20 0169 07 0179")), "a hash does not fit its template");
}

TEST(Reader, AFileOfValkey92) {
  EXPECT_EQ(file("VALKEY081" + from_hex("17 0170 01 022f61 01 0166 0176  00 016e 0176  ff 0000000000000000")),
            "[0 p 0] <a path hash> [0 n 0] v ");
  EXPECT_EQ(file("VALKEY082"), "its format, version 82, is not one that is known here");
  EXPECT_TRUE(file("VCS" + from_hex("01 01 00 01 0422 4d18")).starts_with("Valkey has compressed it whole"));
}

TEST(Reader, AFileMustBeWholeAndKnown) {
  EXPECT_EQ(file("REDIS0011" + from_hex("ff 0000000000000000")), "");
  EXPECT_EQ(file("REDIS0011" + from_hex("ff 0100000000000000")), "its checksum does not match");
  EXPECT_EQ(file("REDIS0099"), "its format, version 99, is not one that is known here");
  EXPECT_EQ(file("*1\r\n$4\r\nPING\r\n"), "it is not an RDB file");
}

TEST(Reader, NothingButATransfersMarkMayFollowAFile) {
  for (const Bytes& whole : {"REDIS0011" + from_hex("ff 0000000000000000"), "REDIS0004" + from_hex("ff")}) {
    EXPECT_EQ(file(whole + Bytes(40, 'a')), "");
    for (const Bytes& tail : {Bytes("*1\r\n$4\r\nPING\r\n"), Bytes(40, '*'), Bytes(41, 'a')}) {
      EXPECT_TRUE(file(whole + tail).starts_with("it goes on after its end"));
    }
  }
}

}  // namespace
}  // namespace lockstep::rdb
