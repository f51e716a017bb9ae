#include "config/storage_key.h"

#include <gmock/gmock.h>

#include <fstream>

#include "base/test_support.h"

namespace abreast::config {
namespace {

using testing::Each;
using testing::HasSubstr;
using testing::Not;

class StorageKeys : public testing::Test {
 protected:
  Storage in_file(const std::string& text) {
    Storage storage;
    storage.key_file = folder_.path() / "key";
    std::ofstream(storage.key_file) << text;
    return storage;
  }

  static Storage from_shell(const std::string& script) {
    Storage storage;
    storage.key_command = {"sh", "-c", script};
    return storage;
  }

  static std::string mistake_in(const Storage& storage, Duration timeout = kKeyCommandTimeout) {
    return error_from([&] { load_storage_key(storage, timeout); });
  }

  TemporaryFolder folder_;
  const std::string sevens_ = std::string(64, '7');
};

TEST_F(StorageKeys, AFreshOneLoadsAndDiffersFromTheLast) {
  const StorageKey first = load_storage_key(in_file(make_storage_key_text()));
  EXPECT_NE(first.bytes, load_storage_key(in_file(make_storage_key_text())).bytes);
}

TEST_F(StorageKeys, ComeFromAFileACredentialOrACommand) {
  EXPECT_THAT(load_storage_key(in_file(sevens_ + "\r\n")).bytes, Each(0x77));
  EXPECT_THAT(load_storage_key(from_shell("echo " + sevens_)).bytes, Each(0x77));
  Storage credential;
  credential.key_credential = "key";
  unsetenv("CREDENTIALS_DIRECTORY");
  EXPECT_THAT(mistake_in(credential), HasSubstr("LoadCredentialEncrypted=key"));
  setenv("CREDENTIALS_DIRECTORY", folder_.path().c_str(), 1);
  EXPECT_THAT(load_storage_key(credential).bytes, Each(0x77));
}

TEST_F(StorageKeys, MayFollowAByteOrderMark) {
  EXPECT_THAT(load_storage_key(in_file("\xEF\xBB\xBF" + sevens_)).bytes, Each(0x77));
  EXPECT_THAT(load_storage_key(from_shell("echo \xEF\xBB\xBF" + sevens_)).bytes, Each(0x77));
}

TEST_F(StorageKeys, AnythingButAWholeKeyIsRefusedAndNotQuoted) {
  for (const std::string& text :
       {std::string(), sevens_.substr(2), sevens_.substr(1), sevens_ + "77", sevens_ + "x"}) {
    EXPECT_THAT(mistake_in(in_file(text)), HasSubstr("must be 64 hexadecimal digits"));
    EXPECT_THAT(mistake_in(in_file(text)), Not(HasSubstr("77777777")));
  }
  Storage missing;
  EXPECT_THAT(mistake_in(missing), HasSubstr("There is no storage key"));
  missing.key_file = folder_.path() / "missing";
  EXPECT_THAT(mistake_in(missing), HasSubstr("Cannot read the storage key"));
}

TEST_F(StorageKeys, ACommandThatFailsOrHangsIsNamed) {
  EXPECT_THAT(mistake_in(from_shell("echo " + sevens_ + "; exit 3")), HasSubstr("exit status 3"));
  EXPECT_THAT(mistake_in(from_shell("sleep 60"), 50ms), HasSubstr("did not end within 0.05 s"));
  EXPECT_THAT(mistake_in(from_shell("true")), HasSubstr("must be 64 hexadecimal digits"));
  Storage missing;
  missing.key_command = {folder_.path() / "missing"};
  EXPECT_THAT(mistake_in(missing), HasSubstr("Cannot run storage.key_command"));
}

}  // namespace
}  // namespace abreast::config
