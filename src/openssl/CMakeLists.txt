# Loaded into a guest, where no sanitizer can run.
add_library(abreast-openssl MODULE provider.cc)
target_link_libraries(abreast-openssl PRIVATE OpenSSL::Crypto)
target_compile_options(abreast-openssl PRIVATE -fno-sanitize=all -fno-exceptions)
target_link_options(abreast-openssl PRIVATE -fno-sanitize=all LINKER:--as-needed)
