#include "model/scenario/cities.h"

#include <fmt/core.h>

#include "embedded/data_files.h"
#include "model/scenario/csv/csv_reader.h"

namespace orbitwarp {

const std::vector<City>& get_cities() {
  static const std::vector<City> kCities = [] {
    const InputFile file{"cities.csv", get_data_files().at("cities.csv")};
    const CsvSchema schema{{"name", "country", "latitude_deg", "longitude_deg", "population"}};
    std::vector<std::string> ignored_warnings;
    CsvReader reader({file, detect_csv_layout(file, schema, ignored_warnings)});
    std::vector<City> cities;
    std::uint64_t population = 0;
    while (reader.read_row()) {
      population += static_cast<std::uint64_t>(reader.parse_number("population", {0, 1e9}));
      cities.push_back({fmt::format("{}, {}", reader.get_text("name"), reader.get_text("country")),
                        {reader.parse_number("latitude_deg", {-90, 90}),
                         reader.parse_number("longitude_deg", {-180, 180})},
                        population});
    }
    return cities;
  }();
  return kCities;
}

}  // namespace orbitwarp
