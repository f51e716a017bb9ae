#include "base/sharded_map.h"

#include <gtest/gtest.h>

#include <map>
#include <random>

namespace abreast {
namespace {

TEST(ShardedMap, AgreesWithAnOrderedMapThroughGrowthAndErasure) {
  for (uint64_t keys : {3, 200, 5000}) {
    std::mt19937_64 random(keys);
    ShardedMap<uint64_t, uint64_t> map(random());
    std::map<uint64_t, uint64_t> model;
    for (uint64_t step = 0; step < 100'000; ++step) {
      const uint64_t key = random() % keys;
      const uint64_t* found = map.find(key);
      ASSERT_EQ(found != nullptr, model.contains(key));
      ASSERT_TRUE(found == nullptr || *found == model[key]);
      if (random() % 3 == 0) {
        map.erase(key);
        model.erase(key);
      } else {
        model[key] = map.set(key, step * keys + key);
      }
      ASSERT_EQ(map.size(), model.size());
    }
    map.for_each_value([&](uint64_t value) { EXPECT_EQ(model.erase(value % keys), 1U); });
    EXPECT_TRUE(model.empty());
  }
}

}  // namespace
}  // namespace abreast
