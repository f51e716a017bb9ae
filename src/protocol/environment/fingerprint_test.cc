#include "protocol/environment/fingerprint.h"

#include <gmock/gmock.h>

namespace abreast::replica {
namespace {

TEST(Fingerprint, NamesWhatDiffersAndWhatOnlyOneSideHas) {
  Fingerprint joiner{.hashes = {{"copies of libc", {1}}, {"layouts", {7}}}};
  Fingerprint primary{
      .hashes = {{"copies of libc", {2}}, {"copies of libz", {3}}, {"layouts", {7}}}};
  EXPECT_EQ(obstacle_to_joining(joiner, primary),
            "the two guests' copies of libc, and their copies of libz differ");
  EXPECT_EQ(obstacle_to_joining(primary, primary), std::nullopt);
}

TEST(Fingerprint, AJoinerNeedsOnlyTheFeaturesThatAreInUse) {
  Fingerprint primary{.features_used = {"aes", "avx"}, .features_offered = {"aes", "avx", "gfni"}};
  EXPECT_EQ(obstacle_to_joining({.features_offered = {"aes", "avx", "sse4a"}}, primary),
            std::nullopt);
  EXPECT_THAT(obstacle_to_joining({.features_offered = {"gfni"}}, primary),
              testing::Optional(testing::HasSubstr(R"(hidden_features = ["aes", "avx"])")));
}

TEST(Fingerprint, SaysWhatToCopyOnlyIfThatCouldHelp) {
  Fingerprint joiner{.hashes = {{"address layouts", Digest{1}}}, .files = "/files/new"};
  const Fingerprint primary{.hashes = {{"address layouts", Digest{2}}}, .files = "/files/old"};
  auto says_to_copy = [&] {
    return obstacle_to_joining(joiner, primary).value_or("").find("copy") != std::string::npos;
  };
  EXPECT_TRUE(says_to_copy());
  joiner.hashes[kCommandsPhrase] = Digest{1};
  EXPECT_FALSE(says_to_copy());
}

}  // namespace
}  // namespace abreast::replica
